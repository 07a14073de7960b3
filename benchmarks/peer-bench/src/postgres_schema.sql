CREATE TABLE flights (flight text PRIMARY KEY, seat_count int NOT NULL, held_count int NOT NULL) WITH (fillfactor = 10);
CREATE TABLE seats (flight text, seat int, hold_id text, PRIMARY KEY (flight, seat)) WITH (fillfactor = 50);
CREATE TABLE holds (
  flight text,
  hold_id text,
  seat int NOT NULL,
  passenger text NOT NULL,
  expires_at timestamptz,
  PRIMARY KEY (flight, hold_id)
);
CREATE INDEX ON holds (flight, expires_at);
CREATE TABLE idempotency_keys (key bytea PRIMARY KEY, hold_id text);

CREATE FUNCTION add_seats(flight_name text, new_count int) RETURNS flights LANGUAGE sql AS $$
  INSERT INTO flights VALUES (flight_name, 0, 0) ON CONFLICT DO NOTHING;
  INSERT INTO seats SELECT flight, generate_series(seat_count + 1, new_count) FROM flights WHERE flight = flight_name;
  UPDATE flights SET seat_count = greatest(seat_count, new_count) WHERE flight = flight_name RETURNING *;
$$;

-- One round trip per hold. The counter is updated last, so that its lock is held as briefly as possible.
CREATE PROCEDURE hold_seat(
  flight_name text, seat_number int, INOUT new_hold_id text, passenger_name text, ttl_ms int,
  idempotency_key bytea, releases_locks_early bool
) LANGUAGE plpgsql AS $$
DECLARE
  stored_hold_id text;
BEGIN
  SELECT hold_id INTO stored_hold_id FROM idempotency_keys WHERE key = idempotency_key;
  IF FOUND THEN
    new_hold_id := stored_hold_id;
    RETURN;
  END IF;
  UPDATE seats SET hold_id = new_hold_id WHERE flight = flight_name AND seat = seat_number AND hold_id IS NULL
    RETURNING hold_id INTO new_hold_id;
  INSERT INTO idempotency_keys VALUES (idempotency_key, new_hold_id);
  IF new_hold_id IS NULL THEN
    RETURN;
  END IF;
  INSERT INTO holds VALUES (flight_name, new_hold_id, seat_number, passenger_name, now() + ttl_ms * interval '1 ms');
  UPDATE flights SET held_count = held_count + 1 WHERE flight = flight_name;
  IF releases_locks_early THEN
    -- The hold becomes visible before it is replicated. A second transaction then waits for the receivers.
    SET LOCAL synchronous_commit = off;
    COMMIT;
    PERFORM pg_logical_emit_message(true, '', '');
  END IF;
END $$;

CREATE FUNCTION expire_holds(flight_name text) RETURNS void LANGUAGE sql AS $$
  WITH expired AS (DELETE FROM holds WHERE flight = flight_name AND expires_at <= now() RETURNING seat),
    freed AS (UPDATE seats SET hold_id = NULL WHERE flight = flight_name AND seat IN (SELECT seat FROM expired))
  UPDATE flights SET held_count = held_count - (SELECT count(*) FROM expired) WHERE flight = flight_name;
$$;
