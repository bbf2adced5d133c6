//! The peer daemon: a sans-IO core and its socket, disk and timer driver.
