CREATE TABLE entries (position INTEGER PRIMARY KEY, id INTEGER NOT NULL, block_count INTEGER NOT NULL, digest INTEGER);
-- Not unique: a write that is applied twice must be stored twice.
CREATE INDEX entries_by_id ON entries (id);
CREATE TABLE blocks (position INTEGER PRIMARY KEY, update_count INTEGER NOT NULL DEFAULT 0, data BLOB NOT NULL);
-- A random value would give the creation its own commit, which needs an `Event::Migration` in the history.
INSERT INTO blocks (data) VALUES (zeroblob(1000));

-- Each entry extends the digest, adds block_count blocks, and changes one block anywhere in the file.
CREATE TRIGGER apply_entry AFTER INSERT ON entries BEGIN
  UPDATE entries
  SET digest = (coalesce((SELECT digest FROM entries WHERE position = new.position - 1), 0) * 48271 + id) % 35184372088777
  WHERE position = new.position;

  INSERT INTO blocks (data) SELECT randomblob(1000) FROM (
    WITH RECURSIVE series(number) AS (SELECT 0 UNION ALL SELECT number + 1 FROM series WHERE number < new.block_count)
    SELECT number FROM series WHERE number > 0
  );

  UPDATE blocks SET update_count = update_count + 1
  WHERE position = 1 + abs(random() % (SELECT max(position) FROM blocks));
END;

CREATE VIEW state (length, digest) AS SELECT
  coalesce((SELECT max(position) FROM entries), 0),
  coalesce((SELECT digest FROM entries ORDER BY position DESC LIMIT 1), 0);
