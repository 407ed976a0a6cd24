// Package outputtest tests and benchmarks the commands publish and rules against a cluster of real processes.
package outputtest
