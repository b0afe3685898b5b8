// No input passes either side of the handshake without the token.

#include <tuple>

#include "fuzz/fuzz_target.h"
#include "net/handshake.h"

namespace rostrum {

void FuzzParser(ByteView input) {
  std::ignore = CheckPreamble(input);
  const SpaceToken token{std::byte{1}};
  const auto client = ConsumeValue<ClientHello>(input);
  const auto forged_server = ConsumeValue<ServerHello>(input);
  ROSTRUM_CHECK(!VerifyServer(token, client, forged_server).ok());

  const ServerHello server = MakeServerHello(token, client, forged_server.node);
  ROSTRUM_CHECK(!VerifyClient(token, client, server, forged_server.proof).ok());
  ROSTRUM_CHECK(!VerifyClient(token, client, server, server.proof).ok());
  ROSTRUM_CHECK(!VerifyServer(SpaceToken{}, client, server).ok());

  const Result<HandshakeProof> proof = VerifyServer(token, client, server);
  if (!proof.ok()) return;
  ROSTRUM_CHECK(VerifyClient(token, client, server, *proof).ok() ==
                (client.plane <= Plane::kRelay));
  const ServerHello next_server = MakeServerHello(token, client, server.node);
  ROSTRUM_CHECK(!VerifyClient(token, client, next_server, *proof).ok());
}

}  // namespace rostrum
