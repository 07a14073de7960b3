//! Byte-range page deltas and page checksums.
