//! The S3 operations. `s3s` has parsed and authenticated each request before it arrives here.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::StreamExt;
use s3s::dto::{
    CommonPrefix, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ETag, ETagCondition, GetObjectInput, GetObjectOutput, HeadBucketInput, HeadBucketOutput,
    HeadObjectInput, HeadObjectOutput, ListObjectsV2Input, ListObjectsV2Output, Object, PutObjectInput,
    PutObjectOutput, StreamingBlob,
};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::bucket::{Bucket, BucketError, Precondition};
use crate::control::{SHARD_DELETE_PATH, SHARD_LIST_PATH};
use crate::listing::ListQuery;
use crate::object_file::{ObjectMetadata, ObjectWriter};
use crate::server::ServerState;

const CHUNK_BYTES: usize = 512 * 1024;
/// Mapping and unmapping a smaller range costs more than copying it.
const MIN_MAPPED_BYTES: usize = 128 * 1024;
/// S3's limits.
const MAX_OBJECT_BYTES: i64 = 5 << 30;
const MAX_KEYS_PER_REQUEST: usize = 1000;

pub struct S3Backend {
    pub state: Arc<ServerState>,
    pub bucket_name: String,
}

impl From<BucketError> for S3Error {
    fn from(error: BucketError) -> Self {
        match error {
            BucketError::NotFound => s3_error!(NoSuchKey),
            BucketError::PreconditionFailed => s3_error!(PreconditionFailed),
            BucketError::Io(error) => s3_error!(InternalError, "{}", error),
        }
    }
}

fn matches_entity_tag(condition: &ETagCondition, metadata: &ObjectMetadata) -> bool {
    condition.as_etag().is_none_or(|tag| tag.value() == metadata.entity_tag)
}

fn parse_precondition(input: &PutObjectInput) -> S3Result<Precondition> {
    match (&input.if_match, &input.if_none_match) {
        (None, None) => Ok(Precondition::None),
        (None, Some(ETagCondition::Any)) => Ok(Precondition::Absent),
        (Some(ETagCondition::Any), None) => Ok(Precondition::Present),
        (Some(ETagCondition::ETag(tag)), None) => Ok(Precondition::EntityTag(tag.value().to_owned())),
        _ => Err(s3_error!(NotImplemented, "a put takes either If-Match or If-None-Match: *")),
    }
}

fn write_chunks(
    bucket: &Bucket,
    writer: Option<ObjectWriter>,
    chunks: &[Bytes],
) -> Result<ObjectWriter, BucketError> {
    let mut writer = writer.map_or_else(|| bucket.start_upload(), Ok)?;
    chunks.iter().try_for_each(|chunk| writer.append(chunk))?;
    Ok(writer)
}

/// A mapped range goes from the page cache to the socket with one copy and no allocation.
fn read_range(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let length = (range.end - range.start) as usize;
    if length < MIN_MAPPED_BYTES {
        let mut content = vec![0; length];
        file.read_exact_at(&mut content, range.start)?;
        return Ok(content.into());
    }
    // SAFETY: An object's file never changes. It is only replaced by a rename, or unlinked.
    let mapping =
        unsafe { memmap2::MmapOptions::new().offset(range.start).len(length).populate().map(file)? };
    Ok(Bytes::from_owner(mapping))
}

impl S3Backend {
    fn check_bucket(&self, name: &str) -> S3Result<()> {
        if name == self.bucket_name {
            Ok(())
        } else {
            Err(s3_error!(NoSuchBucket, "bucket {} does not exist", name))
        }
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Bucket) -> Result<T, BucketError> + Send + 'static,
    ) -> Result<T, BucketError> {
        self.state.run_blocking(operation).await?
    }

    async fn open_object(
        &self,
        key: String,
        if_match: Option<ETagCondition>,
        if_none_match: Option<ETagCondition>,
    ) -> S3Result<(File, ObjectMetadata)> {
        let (file, metadata) = self.run_blocking(move |bucket| bucket.open_object(&key)).await?;
        if if_match.is_some_and(|condition| !matches_entity_tag(&condition, &metadata)) {
            return Err(s3_error!(PreconditionFailed));
        }
        if if_none_match.is_some_and(|condition| matches_entity_tag(&condition, &metadata)) {
            return Err(s3_error!(NotModified));
        }
        Ok((file, metadata))
    }

    async fn stream_range(&self, file: File, range: Range<u64>) -> Result<StreamingBlob, BucketError> {
        let content = self.run_blocking(move |_| Ok(read_range(&file, range)?)).await?;
        let state = self.state.clone();
        let chunks = futures::stream::iter((0..content.len()).step_by(CHUNK_BYTES)).then(move |offset| {
            let (state, chunk) =
                (state.clone(), content.slice(offset..content.len().min(offset + CHUNK_BYTES)));
            async move {
                state.faults.get_active().wait_for_bandwidth(chunk.len()).await;
                state.counters.get_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
                io::Result::Ok(chunk)
            }
        });
        Ok(StreamingBlob::wrap(chunks))
    }
}

#[async_trait::async_trait]
impl S3 for S3Backend {
    async fn put_object(&self, request: S3Request<PutObjectInput>) -> S3Result<S3Response<PutObjectOutput>> {
        let input = request.input;
        self.check_bucket(&input.bucket)?;
        let precondition = parse_precondition(&input)?;
        let expected_bytes = input.content_length.ok_or_else(|| s3_error!(MissingContentLength))?;
        if expected_bytes > MAX_OBJECT_BYTES {
            return Err(s3_error!(EntityTooLarge));
        }
        let mut body = futures::stream::iter(input.body).flatten();
        let (mut writer, mut chunks, mut buffered_bytes, mut received_bytes) = (None, Vec::new(), 0, 0);
        while let Some(chunk) = body.next().await {
            let chunk = chunk.map_err(|error| s3_error!(IncompleteBody, "{}", error))?;
            self.state.faults.get_active().wait_for_bandwidth(chunk.len()).await;
            self.state.counters.put_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
            buffered_bytes += chunk.len();
            received_bytes += chunk.len() as i64;
            chunks.push(chunk);
            if buffered_bytes >= CHUNK_BYTES {
                let chunks = std::mem::take(&mut chunks);
                writer = Some(self.run_blocking(move |bucket| write_chunks(bucket, writer, &chunks)).await?);
                buffered_bytes = 0;
            }
        }
        if received_bytes != expected_bytes {
            return Err(s3_error!(
                IncompleteBody,
                "expected {} bytes, received {}",
                expected_bytes,
                received_bytes
            ));
        }
        let entity_tag = self
            .run_blocking(move |bucket| {
                let object = write_chunks(bucket, writer, &chunks)?.finish(input.key)?;
                let entity_tag = object.metadata.entity_tag.clone();
                bucket.commit_upload(object, &precondition)?;
                Ok(entity_tag)
            })
            .await?;
        Ok(S3Response::new(PutObjectOutput { e_tag: Some(ETag::Strong(entity_tag)), ..Default::default() }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> S3Result<S3Response<GetObjectOutput>> {
        let input = request.input;
        self.check_bucket(&input.bucket)?;
        let (file, metadata) = self.open_object(input.key, input.if_match, input.if_none_match).await?;
        let requested_range = input.range.map(|range| range.check(metadata.size)).transpose()?;
        let requested_range = requested_range.filter(|range| !range.is_empty());
        let range = requested_range.clone().unwrap_or(0..metadata.size);
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range: requested_range
                .map(|range| format!("bytes {}-{}/{}", range.start, range.end - 1, metadata.size)),
            e_tag: Some(ETag::Strong(metadata.entity_tag)),
            last_modified: Some(metadata.modified_at.into()),
            body: Some(self.stream_range(file, range).await?),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let input = request.input;
        self.check_bucket(&input.bucket)?;
        let (_, metadata) = self.open_object(input.key, input.if_match, input.if_none_match).await?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(metadata.size as i64),
            e_tag: Some(ETag::Strong(metadata.entity_tag)),
            last_modified: Some(metadata.modified_at.into()),
            ..Default::default()
        }))
    }

    async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        self.check_bucket(&request.input.bucket)?;
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        let input = request.input;
        self.check_bucket(&input.bucket)?;
        if input.if_match.is_some() {
            return Err(s3_error!(NotImplemented, "conditional deletes are not supported"));
        }
        self.state.delete_local_objects(vec![input.key]).await.map_err(BucketError::Io)?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        self.check_bucket(&bucket)?;
        if delete.objects.len() > MAX_KEYS_PER_REQUEST {
            return Err(s3_error!(MalformedXML, "a request deletes at most {} keys", MAX_KEYS_PER_REQUEST));
        }
        if delete.objects.iter().any(|object| object.e_tag.is_some()) {
            return Err(s3_error!(NotImplemented, "conditional deletes are not supported"));
        }
        let keys: Vec<String> = delete.objects.into_iter().map(|object| object.key).collect();
        let remote_deletes = self.state.shards.broadcast::<()>(SHARD_DELETE_PATH, &keys);
        tokio::try_join!(self.state.delete_local_objects(keys.clone()), remote_deletes)
            .map_err(BucketError::Io)?;
        let deleted = keys.into_iter().map(|key| DeletedObject { key: Some(key), ..Default::default() });
        let deleted = (delete.quiet != Some(true)).then(|| deleted.collect());
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = request.input;
        self.check_bucket(&input.bucket)?;
        let start_after = match &input.continuation_token {
            Some(token) => hex::decode(token)
                .ok()
                .and_then(|bytes| String::from_utf8(bytes).ok())
                .ok_or_else(|| s3_error!(InvalidArgument, "invalid continuation token"))?,
            None => input.start_after.clone().unwrap_or_default(),
        };
        let query = ListQuery {
            prefix: input.prefix.clone().unwrap_or_default(),
            delimiter: input.delimiter.clone().filter(|delimiter| !delimiter.is_empty()),
            start_after,
            max_entries: input
                .max_keys
                .map_or(usize::MAX, |count| count.max(0) as usize)
                .min(MAX_KEYS_PER_REQUEST),
        };
        let mut page = self.state.bucket.list_objects(&query).map_err(BucketError::Io)?;
        for remote_page in
            self.state.shards.broadcast(SHARD_LIST_PATH, &query).await.map_err(BucketError::Io)?
        {
            page.merge(remote_page, query.max_entries);
        }
        let mut output = ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            start_after: input.start_after,
            continuation_token: input.continuation_token,
            max_keys: Some(query.max_entries as i32),
            key_count: Some(page.entries.len() as i32),
            is_truncated: Some(page.is_truncated),
            next_continuation_token: page
                .entries
                .keys()
                .next_back()
                .filter(|_| page.is_truncated)
                .map(hex::encode),
            ..Default::default()
        };
        for (name, metadata) in page.entries {
            match metadata {
                Some(metadata) => output.contents.get_or_insert_default().push(Object {
                    key: Some(name),
                    size: Some(metadata.size as i64),
                    e_tag: Some(ETag::Strong(metadata.entity_tag)),
                    last_modified: Some(metadata.modified_at.into()),
                    ..Default::default()
                }),
                None => {
                    output.common_prefixes.get_or_insert_default().push(CommonPrefix { prefix: Some(name) })
                }
            }
        }
        Ok(S3Response::new(output))
    }
}
