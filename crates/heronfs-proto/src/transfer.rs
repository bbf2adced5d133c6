//! Whole-chunk transfers: uploads, forwarding between holders, and repair pulls.
