// Package collectortest runs collector processes against a real cluster. Its tests need the build tag e2e.
package collectortest
