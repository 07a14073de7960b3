-- The database whose dumps are beside this file: sqlite3.sql from the shell's .dump (3.40), and python.sql from
-- Connection.iterdump() (Python 3.11).
CREATE TABLE holds (ticket_id REFERENCES tickets ON DELETE CASCADE);
CREATE TABLE tickets (id INTEGER PRIMARY KEY AUTOINCREMENT, note TEXT, fare REAL, root AS (sqrt(id)));
CREATE INDEX tickets_by_note ON tickets (note);
CREATE VIRTUAL TABLE notes USING fts5(body);
CREATE TRIGGER index_note AFTER INSERT ON tickets BEGIN
  INSERT INTO notes VALUES (new.note);
END;
CREATE VIEW first_ticket AS SELECT * FROM tickets WHERE id = 1;
INSERT INTO tickets (note, fare) VALUES ('aisle;' || char(10) || 'é', 1e999), ('window', 2.5);
INSERT INTO holds VALUES (1), (7);
DELETE FROM tickets WHERE id = 2;
ANALYZE;
