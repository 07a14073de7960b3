//! `pindb durable` and `pindb message`.

use anyhow::{Context, ensure};
use pindb_client::{Client, Method, format_entity_path};
use serde_json::Value;

use crate::connection::ConnectionOptions;
use crate::output::{format_time, format_value, print_table};

const MAX_ERROR_CHARACTERS: usize = 200;

#[derive(clap::Args)]
pub struct DurableArguments {
    #[command(subcommand)]
    command: DurableCommand,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Subcommand)]
enum DurableCommand {
    /// List the unfinished durable calls, each with its step, failed attempts and last error
    List(ListArguments),
}

#[derive(clap::Args)]
pub struct MessageArguments {
    #[command(subcommand)]
    command: MessageCommand,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Subcommand)]
enum MessageCommand {
    /// List the entities with messages that are due or have failed, or the undelivered messages of one entity
    List {
        #[command(flatten)]
        arguments: ListArguments,
        /// List this sender's messages, failed ones first
        #[arg(conflicts_with = "prefix")]
        name: Option<String>,
    },
    /// Run a sender's failed messages again now
    Retry(Selection),
    /// Delete a sender's failed messages. With --id or --method, also those that have not failed
    Discard(Selection),
}

#[derive(clap::Args)]
struct ListArguments {
    /// Only the entities of this class
    class: Option<String>,
    /// Only the names that start with this text
    #[arg(long)]
    prefix: Option<String>,
    /// Stop after this many entities or messages
    #[arg(long, default_value_t = 1000)]
    limit: usize,
    /// Print one JSON object per line, with whole errors
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct Selection {
    /// The sender's class
    class: String,
    /// The sender's name
    name: String,
    /// Only the message with this id
    #[arg(long, conflicts_with = "method")]
    id: Option<String>,
    /// Only the messages to this method
    #[arg(long)]
    method: Option<String>,
}

fn take_array(value: &mut Value) -> Vec<Value> {
    value.as_array_mut().map(std::mem::take).unwrap_or_default()
}

/// The start of an error's first line, without its stack.
fn summarize_error(error: &Value) -> String {
    format_value(error).lines().next().unwrap_or_default().chars().take(MAX_ERROR_CHARACTERS).collect()
}

fn format_optional_time(time_ms: &Value) -> String {
    time_ms.as_u64().filter(|time_ms| *time_ms > 0).map_or_else(|| "-".into(), format_time)
}

impl ListArguments {
    async fn read_entities(&self, client: &Client, path: &str) -> anyhow::Result<Vec<Value>> {
        let mut query = [("cursor", None), ("class", self.class.clone()), ("prefix", self.prefix.clone())];
        let mut entities = Vec::new();
        loop {
            let path = format!("{path}?{}", serde_urlencoded::to_string(&query)?);
            let mut page: Value = client.request_json(Method::GET, &path, None).await?;
            entities.extend(take_array(&mut page["entities"]));
            query[0].1 = page["next_cursor"].as_str().map(String::from);
            if query[0].1.is_none() || entities.len() >= self.limit {
                entities.truncate(self.limit);
                return Ok(entities);
            }
        }
    }

    fn print_items<const N: usize>(
        &self,
        items: &[Value],
        header: [&str; N],
        format_rows: impl Fn(&Value) -> Vec<[String; N]>,
    ) {
        if self.json {
            items.iter().for_each(|item| println!("{item}"));
        } else {
            print_table(header, items.iter().flat_map(format_rows));
        }
        if items.len() == self.limit {
            eprintln!("The list stops at --limit {}.", self.limit);
        }
    }
}

/// One row for each pending step, or for a call or an unreadable entity without any.
fn format_durable_rows(entity: &Value) -> Vec<[String; 9]> {
    let list_items = |items: &Value| match items.as_array() {
        Some(items) if !items.is_empty() => items.clone(),
        _ => vec![Value::Null],
    };
    let format_row = |call: &Value, step: &Value| {
        let state = match &call["resume_time_ms"] {
            _ if call.is_null() => "-",
            Value::Null => "running",
            _ => "suspended",
        };
        let errors = [&entity["error"], &step["last_error"], &call["last_error"]];
        [
            format_value(&entity["class"]),
            format_value(&entity["name"]),
            format_value(&call["method"]),
            state.into(),
            format_value(&call["resume_count"]),
            format_value(&step["name"]),
            format_optional_time(&step["start_time_ms"]),
            format_value(&step["failed_attempt_count"]),
            summarize_error(errors.into_iter().find(|error| !error.is_null()).unwrap_or(&Value::Null)),
        ]
    };
    let format_call = |call: &Value| {
        Vec::from_iter(list_items(&call["pending_steps"]).iter().map(|step| format_row(call, step)))
    };
    list_items(&entity["durable_calls"]).iter().flat_map(format_call).collect()
}

pub async fn run_durable_command(arguments: DurableArguments) -> anyhow::Result<()> {
    let (client, DurableCommand::List(list)) = (arguments.connection.connect()?, arguments.command);
    let header = [
        "CLASS",
        "NAME",
        "METHOD",
        "STATE",
        "RESUMPTIONS",
        "STEP",
        "STEP START",
        "FAILED ATTEMPTS",
        "LAST ERROR",
    ];
    list.print_items(&list.read_entities(&client, "/v1/durable-calls").await?, header, format_durable_rows);
    Ok(())
}

fn format_sender_rows(entity: &Value) -> Vec<[String; 6]> {
    let messages = &entity["messages"];
    let [class, name] = ["class", "name"].map(|field| format_value(&entity[field]));
    let [backlog, failed, timers] =
        ["backlog_count", "failed_count", "timer_count"].map(|field| format_value(&messages[field]));
    vec![[
        class,
        name,
        backlog,
        failed,
        timers,
        summarize_error(entity.get("error").unwrap_or(&messages["last_error"])),
    ]]
}

fn format_message_rows(message: &Value) -> Vec<[String; 8]> {
    let [id, state, class, name, method, attempts] =
        ["id", "state", "receiver_class", "receiver_name", "method", "attempt_count"]
            .map(|field| format_value(&message[field]));
    let [send_time, due_time] =
        ["send_time_ms", "due_time_ms"].map(|field| format_optional_time(&message[field]));
    vec![[
        id,
        state,
        format!("{class}/{name}"),
        method,
        send_time,
        due_time,
        attempts,
        summarize_error(&message["error"]),
    ]]
}

/// Repeats the request until it has changed as many messages as the first one selected, and returns that number.
async fn change_messages(client: &Client, selection: Selection, action: &str) -> anyhow::Result<u64> {
    let query = serde_urlencoded::to_string([("id", &selection.id), ("method", &selection.method)])?;
    let path =
        format!("{}/messages/{action}?{query}", format_entity_path(&selection.class, &selection.name)?);
    let (mut total_count, mut selected_count) = (0, None);
    loop {
        let response: Value = client.request_json(Method::POST, &path, None).await?;
        let read_count =
            |field: &str| response["result"][field].as_u64().context("the response has no count");
        let (count, remaining_count) = (read_count("count")?, read_count("remaining_count")?);
        total_count += count;
        if remaining_count == 0 || total_count >= *selected_count.get_or_insert(count + remaining_count) {
            ensure!(total_count > 0 || selection.id.is_none(), "the entity has no such message to {action}");
            return Ok(total_count);
        }
    }
}

pub async fn run_message_command(arguments: MessageArguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    match arguments.command {
        MessageCommand::List { arguments: list, name: None } => {
            let header = ["CLASS", "NAME", "BACKLOG", "FAILED", "TIMERS", "LAST ERROR"];
            list.print_items(&list.read_entities(&client, "/v1/messages").await?, header, format_sender_rows);
        }
        MessageCommand::List { arguments: list, name: Some(name) } => {
            let entity_path = format_entity_path(list.class.as_deref().unwrap_or_default(), &name)?;
            let path = format!("{entity_path}/messages?limit={}", list.limit);
            let mut response: Value = client.request_json(Method::GET, &path, None).await?;
            let header = ["ID", "STATE", "RECEIVER", "METHOD", "SENT", "DUE", "ATTEMPTS", "ERROR"];
            list.print_items(&take_array(&mut response["result"]["messages"]), header, format_message_rows);
        }
        MessageCommand::Retry(selection) => {
            println!("Messages queued again: {}", change_messages(&client, selection, "retry").await?);
        }
        MessageCommand::Discard(selection) => {
            println!("Messages discarded: {}", change_messages(&client, selection, "discard").await?);
        }
    }
    Ok(())
}
