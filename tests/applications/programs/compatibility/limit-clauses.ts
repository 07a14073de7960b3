// ORDER BY and LIMIT in DELETE and UPDATE, for which pindb patches SQLite's parser.

const STATEMENTS: [sql: string, ...bindings: number[]][] = [
  ["DELETE FROM jobs LIMIT 1"],
  ["delete from jobs where id > ? order by priority desc, id limit ? offset ?", 3, 2, 1],
  ["DELETE FROM jobs RETURNING *, (SELECT 1 ORDER BY 1 LIMIT 1) ORDER BY id DESC LIMIT 1, 2;"],
  [
    "WITH size(n) AS (SELECT 2 LIMIT 1) UPDATE jobs SET priority = -1 ORDER BY -id LIMIT (SELECT n FROM size)",
  ],
  ["UPDATE jobs SET priority = ? RETURNING id ORDER BY priority, id LIMIT ?", 9, 1],
  ["UPDATE jobs SET priority = value FROM json_each('[7]') ORDER BY jobs.id LIMIT 2"],
  ["DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 1)"],
  ["DELETE FROM jobs LIMIT 0; SELECT id FROM jobs ORDER BY id LIMIT 1"],
  ["INSERT INTO jobs SELECT * FROM jobs ORDER BY id LIMIT 1 ON CONFLICT DO UPDATE SET priority = 5"],
  ["INSERT INTO jobs VALUES (9, 0) ON CONFLICT DO UPDATE SET priority = 5 LIMIT 1"],
  ["DELETE FROM jobs ORDER BY id"],
  ["DELETE FROM jobs LIMIT"],
  ["DELETE FROM jobs LIMIT (1"],
  ["DELETE FROM jobs LIMIT 1), (2"],
  ["DELETE FROM jobs LIMIT 1 UNION SELECT 2"],
  ["DELETE FROM jobs LIMIT 1 RETURNING id"],
  ["DELETE FROM jobs RETURNING LIMIT 1"],
  ["CREATE TRIGGER trim AFTER INSERT ON jobs BEGIN DELETE FROM jobs LIMIT 1; END"],
];

export function limitClauses({ storage: { sql } }: DurableObjectState): unknown[] {
  return ["", "WITHOUT ROWID"].flatMap((option) => {
    sql.exec(`DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id INTEGER PRIMARY KEY, priority) ${option}`);
    for (let id = 0; id < 16; id++) sql.exec("INSERT INTO jobs VALUES (?, ?)", id, id % 3);
    return STATEMENTS.map((statement) => {
      let rows;
      try {
        rows = sql.exec(...statement).toArray();
      } catch {
        rows = "refused";
      }
      return [statement, rows, sql.exec("SELECT * FROM jobs ORDER BY id").toArray()];
    });
  });
}
