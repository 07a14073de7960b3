//! Nodes in containers: they are ready before the first deploy, and their certificate is renewed while they run.

use std::path::Path;

use pindb_test_support::{wait_until, write_application};

use super::{
    APPLICATION, create_node_command, initialize_cluster, run_client_command, spawn_node, start_object_store,
};

/// Writes a self-signed certificate for `host` as `NAME.pem`, and its key as `NAME.key`.
fn create_certificate(directory: &Path, name: &str, host: &str) {
    let issued = rcgen::generate_simple_self_signed([host.into()]).unwrap();
    std::fs::write(directory.join(format!("{name}.pem")), issued.cert.pem()).unwrap();
    std::fs::write(directory.join(format!("{name}.key")), issued.signing_key.serialize_pem()).unwrap();
}

async fn get_readiness(directory: &Path, url: &str, certificate_path: &str) -> Option<String> {
    let certificate =
        reqwest::Certificate::from_pem(&std::fs::read(directory.join(certificate_path)).unwrap());
    let client =
        reqwest::Client::builder().no_proxy().tls_certs_only([certificate.unwrap()]).build().unwrap();
    client.get(format!("{url}/readyz")).send().await.ok()?.error_for_status().ok()?.text().await.ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_are_ready_before_the_first_deploy_and_reload_their_certificate() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    initialize_cluster(directory, &start_object_store(directory), "first", "first").await.expect_success();
    let install_file = |name: &str, extension: &str| {
        let [source, target] = [name, "node"].map(|name| directory.join(format!("{name}.{extension}")));
        std::fs::copy(source, target).unwrap();
    };
    ["old", "new"].iter().for_each(|name| create_certificate(directory, name, "127.0.0.1"));
    ["pem", "key"].iter().for_each(|extension| install_file("old", extension));
    let nodes = futures::future::join_all(["a", "b", "c", "d"].map(|id| {
        let mut command = create_node_command(directory, "first/node.toml", id);
        command.env("PINDB_SECURITY__CERTIFICATE_FILE", "node.pem");
        command.env("PINDB_SECURITY__PRIVATE_KEY_FILE", "node.key");
        spawn_node(command)
    }))
    .await;
    for (_, url) in &nodes {
        let text = wait_until("/readyz", async || get_readiness(directory, url, "old.pem").await).await;
        assert_eq!(text, "ready, but no application is deployed\n");
    }
    let application = write_application(APPLICATION);
    for arguments in
        [&["deploy", application.path().to_str().unwrap()][..], &["call", "Counter", "c", "addEvent"]]
    {
        run_client_command(directory, &nodes[0].1, arguments, "old.pem", "").await.expect_success();
    }

    // A certificate without its key is never served, although the nodes read the files every second.
    install_file("new", "pem");
    tokio::time::sleep(std::time::Duration::from_millis(2500)).await;
    wait_until("the old certificate", async || get_readiness(directory, &nodes[0].1, "old.pem").await).await;
    install_file("new", "key");
    for (_, url) in &nodes {
        wait_until("the new certificate", async || get_readiness(directory, url, "new.pem").await).await;
    }
    // Three of the nodes forward the export, and so must trust the owner's new certificate.
    for (index, (_, url)) in nodes.iter().enumerate() {
        let arguments = ["entity", "export", "Counter", "c", &format!("{index}.sqlite")];
        run_client_command(directory, url, &arguments, "new.pem", "").await.expect_success();
    }
}

/// A sole host forwards nothing. Of four hosts, three forward the export to the owner's IP address.
#[tokio::test(flavor = "multi_thread")]
async fn hosts_serve_with_a_certificate_that_names_only_the_clients_host_name() {
    for host_count in [1, 4] {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = temporary_directory.path();
        let endpoint = start_object_store(directory);
        initialize_cluster(directory, &endpoint, "first", "first").await.expect_success();
        create_certificate(directory, "node", "localhost");
        let nodes = futures::future::join_all(["a", "b", "c", "d"].iter().enumerate().map(|(index, id)| {
            let mut command = create_node_command(directory, "first/node.toml", id);
            command.env("PINDB_SECURITY__CERTIFICATE_FILE", "node.pem");
            command.env("PINDB_SECURITY__PRIVATE_KEY_FILE", "node.key");
            if index >= host_count {
                command.args(["--set", r#"node.roles=["relay"]"#]);
            }
            spawn_node(command)
        }))
        .await;
        let urls =
            Vec::from_iter(nodes[..host_count].iter().map(|(_, url)| url.replace("127.0.0.1", "localhost")));
        for url in &urls {
            wait_until("/readyz", async || get_readiness(directory, url, "node.pem").await).await;
        }
        let application = write_application(APPLICATION);
        for arguments in
            [&["deploy", application.path().to_str().unwrap()][..], &["call", "Counter", "c", "addEvent"]]
        {
            run_client_command(directory, &urls[0], arguments, "node.pem", "").await.expect_success();
        }
        for (index, url) in urls.iter().enumerate() {
            let arguments = ["entity", "export", "Counter", "c", &format!("{index}.sqlite")];
            run_client_command(directory, url, &arguments, "node.pem", "").await.expect_success();
        }
    }
}
