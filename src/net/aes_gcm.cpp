#include "net/aes_gcm.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif
#include <openssl/evp.h>

#include "crypto/cpu_features.h"
#include "net/node_key.h"

namespace blockrelay {
namespace {

class OpenSslGcm final : public AesGcm {
 public:
  explicit OpenSslGcm(const Key& key) {
    check_openssl_result(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr,
                                                        key.data(), nullptr),
                         "create the packet cipher");
  }

  Tag encrypt_text(const Nonce& nonce, ByteSpan additional_data, MutableByteSpan text) override {
    Tag tag;
    check_openssl_result(
        apply_cipher(/*is_encrypting=*/true, nonce, additional_data, text) && finish_cipher() &&
            EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) > 0,
        "encrypt a packet");
    return tag;
  }

  bool decrypt_text(const Nonce& nonce, ByteSpan additional_data, MutableByteSpan text,
                    Tag tag) override {
    return apply_cipher(/*is_encrypting=*/false, nonce, additional_data, text) &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) > 0 &&
           finish_cipher();
  }

 private:
  bool apply_cipher(bool is_encrypting, const Nonce& nonce, ByteSpan additional_data,
                    MutableByteSpan text) {
    EVP_CIPHER_CTX* context = context_.get();
    int output_bytes = 0;
    return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), is_encrypting) &&
           EVP_CipherUpdate(context, nullptr, &output_bytes, additional_data.data(),
                            additional_data.size()) &&
           EVP_CipherUpdate(context, text.data(), &output_bytes, text.data(), text.size());
  }

  bool finish_cipher() {
    int output_bytes = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &output_bytes) > 0;
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                      EVP_CIPHER_CTX_free};
};

#ifdef __x86_64__
struct IpsecGcmKernel {
  aes_gcm_pre_t expand_key = nullptr;
  aes_gcm_enc_dec_t encrypt_text = nullptr;
  aes_gcm_enc_dec_t decrypt_text = nullptr;
};

/// The functions need no manager. They are null if the CPU lacks one of their instructions.
IpsecGcmKernel load_ipsec_kernel(void (*initialize_manager)(IMB_MGR*)) {
  const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) throw std::bad_alloc();
  initialize_manager(manager.get());
  if (imb_get_errno(manager.get()) != 0) return {};
  return {manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
}

class IpsecGcm final : public AesGcm {
 public:
  IpsecGcm(const IpsecGcmKernel& kernel, const Key& key) : kernel_(kernel) {
    kernel_.expand_key(key.data(), &key_data_);
  }
  ~IpsecGcm() override { OPENSSL_cleanse(&key_data_, sizeof key_data_); }

  Tag encrypt_text(const Nonce& nonce, ByteSpan additional_data, MutableByteSpan text) override {
    return apply_cipher(kernel_.encrypt_text, nonce, additional_data, text);
  }

  bool decrypt_text(const Nonce& nonce, ByteSpan additional_data, MutableByteSpan text,
                    Tag tag) override {
    const Tag expected_tag = apply_cipher(kernel_.decrypt_text, nonce, additional_data, text);
    return CRYPTO_memcmp(tag.data(), expected_tag.data(), tag.size()) == 0;
  }

 private:
  Tag apply_cipher(aes_gcm_enc_dec_t function, const Nonce& nonce, ByteSpan additional_data,
                   MutableByteSpan text) const {
    gcm_context_data context;
    Tag tag{};
    function(&key_data_, &context, text.data(), text.data(), text.size(), nonce.data(),
             additional_data.data(), additional_data.size(), tag.data(), tag.size());
    return tag;
  }

  IpsecGcmKernel kernel_;
  /// The library's header declares this alignment only if the macro LINUX is defined.
  alignas(64) gcm_key_data key_data_;
};
#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create_cipher(const Key& key) {
#ifdef __x86_64__
  if (const SimdLevel level = get_simd_level();
      level != SimdLevel::kPortable && __builtin_cpu_supports("aes") &&
      __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("bmi2")) {
    static const std::array kernels{
        load_ipsec_kernel(init_mb_mgr_avx2),
        load_ipsec_kernel([](IMB_MGR* manager) { init_mb_mgr_auto(manager, nullptr); })};
    const IpsecGcmKernel& kernel = kernels[level == SimdLevel::kGfni];
    if (kernel.expand_key != nullptr) return std::make_unique<IpsecGcm>(kernel, key);
  }
#endif
  return std::make_unique<OpenSslGcm>(key);
}

}  // namespace blockrelay
