//! The block exchange between a reader and a holder or another reader.
