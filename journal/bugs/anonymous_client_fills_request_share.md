# Clients without a token filled the request share

- **Found by:** a model that tested memory use and had not written the code.
- **Symptom:** Unread responses to 4 HTTP/2 connections a second made 146 of 152 small calls fail with 429.
- **Cause:** Every response was charged to the request share without a check, and a connection that read nothing still had its requests accepted.
- **Fix:** Requests without a valid token have a budget of their own, past which their streams are reset. With a token, a read or its response that does not fit gets 429, and a connection with a backlog is refused before the reserve is used up.
- **Test:** `clients_without_a_token_take_nothing_from_the_request_share`.
