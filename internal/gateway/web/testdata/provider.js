// An OpenID Connect provider on loopback. It prints its URL, and answers 503 until it has read the page's URL from its input.
// Any password signs in. A login such as "ana+sub7+writers" is the user "ana" with two groups.

import { once } from "node:events";
import { createServer } from "node:http";
import Provider from "oidc-provider";

let handleRequest = (_, response) => response.writeHead(503).end();
const server = createServer((request, response) => handleRequest(request, response)).listen(0, "127.0.0.1");
await once(server, "listening");
const issuer = `http://127.0.0.1:${server.address().port}`;
console.log(issuer);

const [pageUrl] = await once(process.stdin, "data");
const secret = process.argv[2];
const provider = new Provider(issuer, {
  clients: [{
    client_id: "phasordb", redirect_uris: [String(pageUrl).trim()],
    ...(secret ? { client_secret: secret } : { token_endpoint_auth_method: "none" }),
  }],
  claims: { openid: ["sub"], profile: ["preferred_username", "groups"] },
  conformIdTokenClaims: false, // The ID token has the claims of the requested scopes.
  pkce: { required: () => true },
  findAccount(_, accountId) {
    const [user, ...groups] = accountId.split("+");
    return { accountId, claims: () => ({ sub: accountId, preferred_username: user, groups }) };
  },
});
handleRequest = provider.callback();
