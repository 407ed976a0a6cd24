//go:build e2e

package simulation

const seedCountDivisor = 1
