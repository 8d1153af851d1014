#pragma once
#include <cstdlib>
#define XP(name) ([]{ static const int v = getenv("XP_" #name) ? atoi(getenv("XP_" #name)) : 0; return v; }())
