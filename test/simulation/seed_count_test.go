//go:build !e2e

package simulation

// seedCountDivisor keeps `go test ./...` short. The tag e2e runs all seeds.
const seedCountDivisor = 4
