#include "cli/process_setup.h"

#include <nss.h>
#include <openssl/crypto.h>

#include "cli/command_files.h"

namespace blockrelay {

void prepare_process() {
  reserve_standard_descriptors();
#ifdef BLOCKRELAY_STATIC
  // A module that the host's nsswitch.conf or openssl.cnf names would load a second C library.
  __nss_configure_lookup("hosts", "files dns");
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
#endif
}

}  // namespace blockrelay
