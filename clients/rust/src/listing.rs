//! Lists of entities.

use futures::{Stream, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::entity::encode_text;
use crate::{Client, Error, Method};

#[derive(Clone, Debug, Default)]
pub struct ListQuery {
    pub class: Option<String>,
    /// Only the entities whose names start with this text.
    pub prefix: Option<String>,
}

/// An entity with its latest commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedEntity {
    pub class: String,
    pub name: String,
    pub sequence: u64,
    pub commit_time_ms: u64,
    pub alarm_time_ms: Option<u64>,
}

#[derive(Deserialize)]
struct ListPage {
    entities: Vec<ListedEntity>,
    next_cursor: Option<String>,
}

impl Client {
    /// Yields the entities in order of class, then name. It requests a page when the previous one is consumed.
    pub fn list_entities(&self, query: ListQuery) -> impl Stream<Item = Result<ListedEntity, Error>> + use<> {
        let client = self.clone();
        let read_page = move |cursor: Option<Option<String>>| {
            let (client, ListQuery { class, prefix }) = (client.clone(), query.clone());
            async move {
                let Some(cursor) = cursor else { return Ok::<_, Error>(None) };
                let mut path = "/v1/entities?limit=10000".to_owned();
                for (name, value) in [("class", class), ("prefix", prefix), ("cursor", cursor)] {
                    path.extend(value.map(|value| format!("&{name}={}", encode_text(&value))));
                }
                let page: ListPage = client.request_json(Method::GET, &path, None).await?;
                Ok(Some((stream::iter(page.entities.into_iter().map(Ok)), page.next_cursor.map(Some))))
            }
        };
        stream::try_unfold(Some(None), read_page).try_flatten()
    }
}
