# Unread HTTP/2 frames of anonymous clients exceeded the memory budget

- **Found by:** a model that read h2's source, and reproduced by the model that fixed it.
- **Symptom:** A node with a budget of 768 MiB reached 1,062 MiB with 8 public connections, and 1,011 MiB with 300. On the API's listener, each connection without a token took 480 KiB.
- **Cause:** h2 keeps each unread DATA frame in a table that never shrinks, and the frame keeps its whole read buffer. With ignored frames in between, a byte held 8 KiB.
- **Fix:** The public listener uses h2 directly. It copies the frames out after each read, limits a read to about 100 frames, and reopens the window when the copy is read.
  The API's listener reads 1 KiB in a turn until a connection has sent a token. [The design](../unread-frames.md).
- **Test:** `unread_frames_of_a_visitor_take_little_more_than_their_size` and `small_frames_without_a_token_leave_the_connections_of_the_api_small` in tests/end_to_end/memory_budget.rs.
- **Cost:** A visitor's HTTP/2 body is copied once more, and small frames are read 1 KiB at a time.
