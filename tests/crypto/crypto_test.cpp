#include <openssl/evp.h>

#include "base/input_error.h"
#include "crypto/keyed_hash.h"
#include "crypto/sha256.h"
#include "crypto/sha256_kernel.h"
#include "crypto/signature.h"
#include "tests/crypto/kernel_test_support.h"

namespace blockrelay {
namespace {

Hash compute_reference_hash(std::uint8_t prefix, ByteSpan message) {
  return compute_sha256({ByteSpan(&prefix, 1), message});
}

std::vector<Hash> generate_hashes(std::size_t count, TestRandom& random) {
  std::vector<Hash> hashes(count);
  for (Hash& hash : hashes) hash = compute_sha256({make_random_bytes(random, 8)});
  return hashes;
}

void check_batch(const std::vector<Bytes>& messages) {
  const std::vector<ByteSpan> spans(messages.begin(), messages.end());
  std::vector<Hash> hashes(messages.size());
  compute_sha256_batch(0xa5, spans, hashes);
  for (std::size_t index = 0; index < messages.size(); ++index) {
    ASSERT_EQ(hashes[index], compute_reference_hash(0xa5, spans[index]))
        << "index=" << index << " byte_count=" << spans[index].size();
  }
}

TEST(Sha256, MatchesFipsVector) {
  EXPECT_EQ(to_hex(compute_sha256({to_byte_span("a"), {}, to_byte_span("bc")})),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

class BatchedSha256 : public SimdLevelTest {};
INSTANTIATE_TEST_SUITE_P(, BatchedSha256, testing::ValuesIn(kAllSimdLevels),
                         testing::PrintToStringParamName());

TEST_P(BatchedSha256, MatchesOpenSslForEveryLength) {
  std::vector<Bytes> messages;
  for (std::size_t size = 0; size < 4'200; ++size)
    messages.push_back(make_random_bytes(random_, size));
  check_batch(messages);
}

TEST_P(BatchedSha256, MatchesOpenSslForEveryCountOfUnequalMessages) {
  std::vector<Bytes> messages;
  while (messages.size() < 100) {
    check_batch(messages);
    const std::size_t size_limit = 2 << random_() % 13;
    messages.push_back(make_random_bytes(random_, random_() % size_limit));
  }
}

TEST_P(BatchedSha256, MatchesOpenSslForEveryCountOfMessagesOfOneSize) {
  for (std::vector<Bytes> messages; messages.size() < 40; check_batch(messages)) {
    messages.push_back(make_random_bytes(random_, 1'184));
  }
}

TEST_P(BatchedSha256, HashesPairsInPlace) {
  for (const std::size_t pair_count : {0, 1, 2, 15, 16, 17, 128, 2'051}) {
    const std::vector<Hash> children = generate_hashes(2 * pair_count, random_);
    std::vector<Hash> nodes = children;
    compute_sha256_pairs(1, nodes, std::span(nodes).first(pair_count));
    for (std::size_t index = 0; index < pair_count; ++index) {
      ASSERT_EQ(nodes[index],
                compute_sha256({Bytes{1}, children[2 * index], children[2 * index + 1]}))
          << "pair_count=" << pair_count << " index=" << index;
    }
  }
}

#ifdef __x86_64__
// No SIMD level selects this kernel on a CPU that has the SHA extensions.
TEST(Sha256, Avx2KernelMatchesOpenSsl) {
  if (get_simd_level() < SimdLevel::kAvx2) GTEST_SKIP() << "AVX2 is unavailable";
  TestRandom random(1);
  const Bytes bytes = make_random_bytes(random, 500);
  for (std::uint32_t shortest_size = 0; shortest_size < 200; ++shortest_size) {
    Hash hashes[8];
    Sha256Lane lanes[8];
    for (std::uint32_t lane = 0; lane < 8; ++lane) {
      const std::uint32_t size = shortest_size + 30 * (7 - lane);
      lanes[lane] = {&bytes[lane], size, (size + 73) / 64, hashes[lane].data()};
    }
    kSha256Avx2Kernel.hash_lanes(7, lanes);
    for (std::size_t lane = 0; lane < 8; ++lane) {
      ASSERT_EQ(hashes[lane], compute_reference_hash(7, {&bytes[lane], lanes[lane].byte_count}));
    }
  }
}

TEST(Sha256, Avx2KernelHashesPairs) {
  if (get_simd_level() < SimdLevel::kAvx2) GTEST_SKIP() << "AVX2 is unavailable";
  TestRandom random(1);
  const Bytes children = make_random_bytes(random, 8 * 64);
  std::array<Hash, 8> parents;
  std::array<Sha256Pair, 8> pairs;
  for (std::size_t index = 0; index < 8; ++index)
    pairs[index] = {&children[64 * index], parents[index].data()};
  kSha256Avx2Kernel.hash_pairs(1, pairs.data());
  for (std::size_t index = 0; index < 8; ++index) {
    EXPECT_EQ(parents[index], compute_reference_hash(1, {pairs[index].children, 64})) << index;
  }
}
#endif

TEST(KeyedHasher, MatchesLastCbcBlock) {
  TestRandom random(1);
  const Hash key = compute_sha256({to_byte_span("key")});
  const std::vector<Hash> ids = generate_hashes(700, random);
  std::vector<std::uint64_t> values(ids.size());
  KeyedHasher(key).hash_ids(ids, values);
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const std::uint8_t initialization_vector[16] = {};
    std::uint64_t ciphertext[4];
    int byte_count = 0;
    EVP_EncryptInit(context, EVP_aes_128_cbc(), key.data(), initialization_vector);
    EVP_EncryptUpdate(context, reinterpret_cast<std::uint8_t*>(ciphertext), &byte_count,
                      ids[index].data(), sizeof(Hash));
    EXPECT_EQ(values[index], ciphertext[2]) << "index=" << index;
  }
  EVP_CIPHER_CTX_free(context);
}

TEST(Signature, MatchesRfc8032Vector) {
  const SigningKey key(parse_hex_array<32>(
      "seed", "c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7"));
  EXPECT_EQ(to_hex(key.get_public_key()),
            "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025");
  EXPECT_EQ(to_hex(key.sign_message("\xaf", Bytes{0x82})),
            "6291d657deec24024827e69c3abe01a30ce548a284743a445e3680d7db5ac3ac"
            "18ff9b538d16f290ae67f760984dc6594a7c15e9716ed28dc027beceea1ec40a");
}

TEST(Signature, RejectsAnotherKeyDomainOrMessage) {
  const SigningKey key(KeySeed{1}), other_key(KeySeed{2});
  const Bytes message{1, 2, 3};
  const Signature signature = key.sign_message("header", message);
  EXPECT_TRUE(verify_signature(key.get_public_key(), "header", message, signature));
  EXPECT_FALSE(verify_signature(other_key.get_public_key(), "header", message, signature));
  EXPECT_FALSE(verify_signature(key.get_public_key(), "batch", message, signature));
  EXPECT_FALSE(verify_signature(key.get_public_key(), "header", Bytes{1, 2}, signature));
  EXPECT_FALSE(verify_signature(PublicKey{}, "header", message, Signature{}));
}

TEST(RandomBytes, DifferBetweenCalls) {
  KeySeed first{}, second{};
  fill_random_bytes(first);
  fill_random_bytes(second);
  EXPECT_NE(first, second);
}

TEST(CpuFeatures, ParsesLevelsAndNamesInvalidValue) {
  for (const SimdLevel level : kAllSimdLevels) {
    EXPECT_EQ(parse_simd_level(get_simd_kernel_name(level)), level);
  }
  try {
    parse_simd_level("sse2");
    FAIL() << "expected InputError";
  } catch (const InputError& error) {
#ifdef __x86_64__
    EXPECT_STREQ(error.what(), "BLOCKRELAY_SIMD=\"sse2\" is not one of gfni, avx2, portable");
#else
    EXPECT_STREQ(error.what(), "BLOCKRELAY_SIMD=\"sse2\" is not one of neon, portable");
#endif
  }
}

}  // namespace
}  // namespace blockrelay
