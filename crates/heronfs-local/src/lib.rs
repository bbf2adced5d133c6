//! Starts and stops a cluster of peer processes on one machine.
