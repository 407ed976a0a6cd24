package series

import "math/bits"

// The constants of XXH64, and the multiplicative inverses of three of them modulo 2^64.
const (
	prime1 = 0x9E3779B185EBCA87
	prime2 = 0xC2B2AE3D27D4EB4F
	prime4 = 0x85EBCA77C2B2AE63
	prime5 = 0x27D4EB2F165667C5

	inversePrime1 = 0x0887493432BADB37
	inversePrime2 = 0x0BA79078168D4BAF
	inversePrime3 = 0xE9E9F4C41D6DF849
)

// solveLastLane returns the last 8 bytes of the 16 that start with firstLane and have the XXH64 hash,
// with the seed 0. Lanes are little-endian. Each step of that function is a bijection, so it has one solution.
func solveLastLane(firstLane, hash uint64) uint64 {
	const inputBytes = 16
	afterFirstLane := bits.RotateLeft64((prime5+inputBytes)^(bits.RotateLeft64(firstLane*prime2, 31)*prime1), 27)*prime1 + prime4
	hash = (hash ^ hash>>32) * inversePrime3
	hash = (hash ^ hash>>29 ^ hash>>58) * inversePrime2
	afterLastLane := hash ^ hash>>33
	mixedLane := bits.RotateLeft64((afterLastLane-prime4)*inversePrime1, -27) ^ afterFirstLane
	return bits.RotateLeft64(mixedLane*inversePrime1, -31) * inversePrime2
}
