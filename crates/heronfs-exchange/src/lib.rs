//! Block exchange: the read scheduler and the server that holders and readers run.
