#include <nss.h>
#include <openssl/crypto.h>

#include "cli/command_line.h"

int main(int argc, char** argv) {
#ifdef BLOCKRELAY_STATIC
  // A module that the host's nsswitch.conf or openssl.cnf names would load a second C library.
  __nss_configure_lookup("hosts", "files dns");
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
#endif
  return blockrelay::run_command_line(argc, argv, {});
}
