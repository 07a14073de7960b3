using Workerd = import "/workerd/workerd.capnp";

const config :Workerd.Config = (
  # cluster
  services = [(name = "main", worker = .worker), (name = "do-storage", disk = (writable = true))],
  sockets = [(name = "http", http = (), service = "main")],
);

const worker :Workerd.Worker = (
  modules = [(name = "worker.js", esModule = embed "worker.js")],
  compatibilityDate = "2026-01-01",
  durableObjectNamespaces = [(className = "Flight", uniqueKey = "flight", enableSql = true, preventEviction = true)],
  durableObjectStorage = (localDisk = "do-storage"),
  bindings = [(name = "Flight", durableObjectNamespace = "Flight")],
);
