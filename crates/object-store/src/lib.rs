//! A durable local object store that speaks the S3 protocol.
