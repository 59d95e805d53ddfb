import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdir, writeFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const RELEASE = "26.7.3";
const BUILD = fileURLToPath(new URL("../../build", import.meta.url));
const HOME = `${BUILD}/keycloak-${RELEASE}`;

export const SECRET = "the client's secret";
export const PASSWORD = "everybody's password";

/** Each person's groups. */
const PEOPLE = { ana: ["docks"], bo: ["staff"], cy: [] };

/** A real OpenID Connect provider, from Maven Central, on loopback. */
export class Keycloak {
  /** @param {number} port */
  constructor(port) {
    this.port = port;
    this.issuer = `http://127.0.0.1:${port}/realms/acme`;
  }

  /** @param {string} page the address to which it sends browsers back */
  async start(page) {
    await fetchRelease();
    await mkdir(`${HOME}/data/import`, { recursive: true });
    await writeFile(`${HOME}/data/import/acme.json`, JSON.stringify(realm(page)));
    const options = ["--db=dev-mem", "--http-host=127.0.0.1", `--http-port=${this.port}`];
    this.process = spawn(`${HOME}/bin/kc.sh`, ["start-dev", "--import-realm", ...options], {
      env: { ...process.env, JAVA_OPTS_KC_HEAP: "-Xmx768m" },
      stdio: ["ignore", "pipe", "inherit"],
    });
    const said = [];
    for await (const line of createInterface(this.process.stdout)) {
      if (line.includes("Listening on")) {
        this.process.stdout.resume();
        return;
      }
      said.push(line);
    }
    throw new Error(said.join("\n"));
  }

  /** A token for Ana, such as a job would get. @param {string} client @returns {Promise<string>} */
  async token(client) {
    const form = { grant_type: "password", username: "ana", password: PASSWORD };
    const response = await fetch(`${this.issuer}/protocol/openid-connect/token`, {
      method: "POST",
      body: new URLSearchParams({ ...form, client_id: client, client_secret: SECRET }),
    });
    return (await response.json()).access_token;
  }

  async stop() {
    if (this.process?.kill()) {
      await once(this.process, "exit");
    }
  }
}

async function fetchRelease() {
  if (!existsSync(`${HOME}/bin/kc.sh`)) {
    await mkdir(BUILD, { recursive: true });
    const run = promisify(execFile);
    const goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy";
    const artifact = `-Dartifact=org.keycloak:keycloak-quarkus-dist:${RELEASE}:tar.gz`;
    await run("mvn", ["-B", "-q", goal, artifact, `-DoutputDirectory=${BUILD}`], { cwd: BUILD });
    await run("tar", ["-xzf", `keycloak-quarkus-dist-${RELEASE}.tar.gz`], { cwd: BUILD });
  }
}

/** @param {string} page */
function realm(page) {
  /** @param {string} clientId @param {string} audience @param {number} seconds */
  const client = (clientId, audience, seconds) => ({
    clientId,
    secret: SECRET,
    redirectUris: [`${page}/auth/callback`],
    directAccessGrantsEnabled: true,
    attributes: { "access.token.lifespan": `${seconds}`, "pkce.code.challenge.method": "S256" },
    protocolMappers: [
      mapper("group-membership", { "claim.name": "groups", "full.path": "false" }),
      mapper("audience", { "included.custom.audience": audience }),
    ],
  });
  return {
    realm: "acme",
    enabled: true,
    groups: [{ name: "docks" }, { name: "staff" }],
    users: Object.entries(PEOPLE).map(([username, groups]) => ({
      username,
      groups,
      enabled: true,
      email: `${username}@acme.example`,
      firstName: username,
      lastName: "Test",
      credentials: [{ type: "password", value: PASSWORD }],
    })),
    clients: [
      client("causeline", "causeline", 300),
      client("wiki", "wiki", 300),
      client("expired", "causeline", -120),
    ],
  };
}

/** @param {string} name @param {Record<string, string>} config */
function mapper(name, config) {
  return {
    name,
    protocol: "openid-connect",
    protocolMapper: `oidc-${name}-mapper`,
    config: { ...config, "id.token.claim": "true", "access.token.claim": "true" },
  };
}
