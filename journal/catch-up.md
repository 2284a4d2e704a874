# The catch-up of a follower

## Problem

A paused follower cost its leader nothing, but [its return did](bugs/follower-return-overloaded-leader.md).
